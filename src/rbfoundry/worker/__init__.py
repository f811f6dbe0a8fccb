"""The worker process: it searches, proves, audits and does live runs."""
