"""The learner process: it trains the policy on saved verdicts."""
