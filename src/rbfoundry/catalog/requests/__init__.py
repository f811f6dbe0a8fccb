"""Requests and batches, from their questions to their answers and live runs."""
