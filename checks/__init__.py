"""A black-box check of Tagflow's promises, written from the documents alone."""
