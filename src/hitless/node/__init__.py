"""The node agent: stages bundles, supervises services and switches them."""
