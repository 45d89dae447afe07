from hitless.orchestrator.model import analysis, periods
from hitless.protocol.openapi import DocumentBuilder


def test_classes_with_one_name_keep_their_own_schemas():
    builder = DocumentBuilder()
    types = {"/analysis": analysis.Interval, "/periods": periods.Interval}
    document = builder.finish(
        "API", {path: builder.describe_content(t) for path, t in types.items()}
    )
    for path, value_type in types.items():
        reference = document["paths"][path]["content"]["application/json"]["schema"]["$ref"]
        schema = document["components"]["schemas"][reference.rpartition("/")[2]]
        assert tuple(schema["properties"]) == value_type.__struct_fields__
