"""The plan, the journal records, and the state that their replay builds."""
