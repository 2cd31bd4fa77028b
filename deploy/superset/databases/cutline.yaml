database_name: Cutline
sqlalchemy_uri: postgresql://cutline@127.0.0.1:15000/cutline
expose_in_sqllab: true
# Superset would otherwise keep answers, if it has a cache.
cache_timeout: -1
allow_csv_upload: false
extra: {}
uuid: eaf0663a-d4c5-458f-9b24-69527671c11b
version: 1.0.0
