databases:
  shop:
    queries:
      prices: SELECT name, CAST(round(price * 100) AS INTEGER) AS cents FROM products
