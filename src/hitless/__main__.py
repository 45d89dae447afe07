from hitless.cli.main import main

main(prog_name="hitless")
