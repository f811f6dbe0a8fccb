"""Stored work that is no request: the queue of jobs, checks, audits, and proofs that must be made again."""
