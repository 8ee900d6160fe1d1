# Each request field at its limit
