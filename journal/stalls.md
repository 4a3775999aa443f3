# A short stall must stay short

The rule is that trouble never moves work to a colder or dearer path.
