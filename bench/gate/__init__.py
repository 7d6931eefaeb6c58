"""The gate, which refuses a change that does harm on new worlds."""
