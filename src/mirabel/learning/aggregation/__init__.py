"""The close of a round: weighting, the server's step and the gate."""
