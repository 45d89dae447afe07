"""The driver of OpenStack Nova."""
