# Views in the background

An asker waited for its view to be built, and again after each failure. Now it is declined first, and the view is built for later repeats.
