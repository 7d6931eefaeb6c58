"""Reports in the log: how a node drafts and packs them, and how every node applies them."""
