"""Decides which groups get a new epoch, and writes their controllers' folders."""
