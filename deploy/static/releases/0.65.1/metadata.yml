databases:
  shop:
    queries:
      prices: SELECT name, cents FROM products
