"""Real processes, proxies for their paths, applications, and a record of all that these see.

Nothing here links Hawser or reads its counters.
"""
