"""Pure placement rules, shared by the scheduler and the drain planner."""
