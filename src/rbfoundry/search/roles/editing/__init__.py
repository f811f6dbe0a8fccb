"""The edits that turn a candidate into a neighbour, and the policy that chooses among them."""
