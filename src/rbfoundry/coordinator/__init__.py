"""The coordinator process: it serves engineers and shares out the workers."""
