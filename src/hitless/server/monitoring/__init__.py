"""What a server observes of the fleet, the API and the journal; its metrics and webhooks."""
