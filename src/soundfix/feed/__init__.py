"""The feed's format: what `site` writes, and `store` keeps."""
