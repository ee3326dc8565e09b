"""The results directory: tables, summary.json, report.html and the terminal verdict."""
