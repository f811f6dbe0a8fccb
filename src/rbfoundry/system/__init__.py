"""What the operating system is asked for: processes, limits and durable writes."""
