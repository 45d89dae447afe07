hitless_directory: "{{ inventory_dir }}"  # The output of `hitless deploy generate`.
hitless_new_cloud: false
hitless_restart_database: false
hitless_force: false
hitless_database_timeout_s: 600  # Includes a replaced control node's clone of the primary.
