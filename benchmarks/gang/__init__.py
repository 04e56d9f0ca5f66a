"""How a gang shares its cores with its analysis, and what its states cost."""
