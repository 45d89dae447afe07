DROP INDEX nodes_other_roles;
