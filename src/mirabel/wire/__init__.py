"""Messages and settings that boxes, coordinators and operators share."""
