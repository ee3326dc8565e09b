"""One independent checker per promise. None imports the code that it checks."""
