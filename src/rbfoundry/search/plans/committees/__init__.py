"""A quick annealer for dense fault models, over plans in which a committee decides and the rest are told."""
