"""Several policies on the same workloads: experiments, a table and plots."""
