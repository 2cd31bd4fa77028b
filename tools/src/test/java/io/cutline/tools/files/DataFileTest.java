package io.cutline.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.date.DateFormats;
import io.cutline.tools.client.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A file as people save it is read as a clean one is, or is refused with its ambiguity. */
class DataFileTest {
    private static final String CLEAN = "{name=keyword, price=double, units=long, day=date}"
            + " {'name':'Müller','price':1234.5,'units':12000,'day':'2024-03-04'}"
            + " {'name':'Cole','price':-19.99,'units':3,'day':'2024-12-25'}";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,price,units,day\nMüller,1234.5,12000,2024-03-04\nCole,-19.99,3,2024-12-25\n",
                "name;price;units;day\r\nMüller;1.234,5;12.000;04.03.2024\r\nCole;-19,99;3;25.12.2024\r\n\r\n",
                "sep=|\nname|price|units|day\nMüller|1234.5|12000|4 Mar 2024\nCole|\u221219.99|3|25 Dec 2024",
                "name,price,units,day,\nMüller,\"1,234.5\",\"12,000\",3/4/2024,\n  \nCole,-19.99,3,12/25/2024,\n",
                "name, price, units, day\n\"Müller\", 1234.5, 12000, 2024/03/04\nCole, -19.99, 3, 2024/12/25\n",
                "\nname \tprice \tunits\tday\nMüller\t 1234.5 \t12000\t2024-03-04\nCole\t-19.99\t3\t20241225\n",
                "\"name\"\tprice\tunits\tday\n\"Müller\"\t1234.5\t12000\t4/3/2024\n\"Cole\"\t-19.99\t3\t25/12/2024\n"
            })
    void oneTableIsReadAlikeHoweverItIsSaved(String text) throws IOException {
        assertThat(read(text, "")).isEqualTo(CLEAN);
        assertThat(read(text.getBytes(StandardCharsets.UTF_16), "", Optional.empty()))
                .isEqualTo(CLEAN);
    }

    static Stream<Arguments> clear() {
        return Stream.of(
                arguments(
                        "v\tn\n\"Jumbo\t1\npipe 7\"\t2\n",
                        "{v=keyword, n=long} {'v':'\\'Jumbo','n':1} {'v':'pipe 7\\'','n':2}"),
                arguments("v\tn\n\"a\nb\"\t1\n\"7\"\"\"\t\n", "{v=keyword, n=long} {'v':'a\\nb','n':1} {'v':'7\\''}"),
                arguments("v\n1E5\nA7\n12\n", "{v=keyword} {'v':'1E5'} {'v':'A7'} {'v':'12'}"),
                arguments("v\n1e+05\n1.10\n", "{v=double} {'v':1e+05} {'v':1.10}"),
                arguments("v\nF\nF\n", "{v=keyword} {'v':'F'} {'v':'F'}"),
                arguments("v\n12345678901234567890\n", "{v=keyword} {'v':'12345678901234567890'}"),
                arguments("v;w\n192.168.100.200;1,5\n", "{v=keyword, w=double} {'v':'192.168.100.200','w':1.5}"),
                arguments(
                        "v\n1/31/2024 1:05 PM\n2/1/2024 23:00:01+01:00\n",
                        "{v=date} {'v':'2024-01-31T13:05:00Z'} {'v':'2024-02-01T22:00:01Z'}"),
                arguments(
                        "n\tv\n1\t\"a\"\\nb\\\\t\\t\n\\N\t\n3\tc\\\nd\n",
                        "{n=long, v=keyword} {'n':1,'v':'\\'a\\'\\nb\\\\t\\t'} {'v':''} {'n':3,'v':'c\\nd'}"),
                arguments("n\tv\n1\tC:\\Users\\new\n", "{n=long, v=keyword} {'n':1,'v':'C:\\\\Users\\\\new'}"),
                arguments(
                        "\"\",\"v\",\"n\"\n\"1\",\"NA\",NA\n\"2\",NA,5\n",
                        "{row_label=long, v=keyword, n=long} {'row_label':1,'v':'NA'} {'row_label':2,'n':5}"),
                arguments("\"v\",\"n\"\n\"NA\",1\n\"ZA\",2\n", "{v=keyword, n=long} {'v':'NA','n':1} {'v':'ZA','n':2}"),
                arguments(",v,w\n,1,2\n", "{v=long, w=long} {'v':1,'w':2}"),
                arguments("v,w\na,1,\nb,,\n", "{v=keyword, w=long} {'v':'a','w':1} {'v':'b'}"),
                arguments("v,w\na,1\nv,w\nc,2\n", "{v=keyword, w=long} {'v':'a','w':1} {'v':'c','w':2}"),
                arguments("\ufeff\"v\"\n\"a\"\n\ufeff\"v\"\n\"c\"\n", "{v=keyword} {'v':'a'} {'v':'c'}"),
                arguments("v\n2024-05-04 10:00:00.000001\n", "{v=date_nanos} {'v':'2024-05-04T10:00:00.000001'}"),
                arguments("v\n2024-05-04 10:00:00.123000\n", "{v=date} {'v':'2024-05-04T10:00:00.123000'}"),
                arguments(
                        "{\"v\":\"2024-05-04\"}\n{\"v\":\"2024-05-04T10:00:00.1234Z\"}",
                        "{v=date_nanos} {'v':'2024-05-04'} {'v':'2024-05-04T10:00:00.1234Z'}"),
                arguments(
                        "price\n1.10\n0.10000000000000001\n",
                        "{price=double} {'price':1.10} {'price':0.10000000000000001}"),
                arguments(
                        "\ufeffv,w\na,b\n\ufeffv,w\nc,d\n",
                        "{v=keyword, w=keyword} {'v':'a','w':'b'} {'v':'c','w':'d'}"),
                arguments("v;w\n+3.400,50;12 000,5\n", "{v=double, w=double} {'v':3400.50,'w':12000.5}"),
                arguments("v,w\n\"1,23,456.00\",+5.00\n", "{v=double, w=double} {'v':123456.00,'w':5.00}"),
                arguments("v,w\n+4930,601 234 567\n", "{v=keyword, w=keyword} {'v':'+4930','w':'601 234 567'}"),
                arguments("v,2023\na,1\n", "{v=keyword, 2023=long} {'v':'a','2023':1}"),
                arguments(
                        "First Name,City\nAda,Paris\n",
                        "{First Name=keyword, City=keyword} {'First Name':'Ada','City':'Paris'}"),
                arguments("hull,flag\nAurora,DE\n", "{hull=keyword, flag=keyword} {'hull':'Aurora','flag':'DE'}"),
                arguments(
                        "Job title\nCook\nHead of sales\n",
                        "{Job title=keyword} {'Job title':'Cook'} {'Job title':'Head of sales'}"),
                arguments("salary,day\n45297,3\n", "{salary=long, day=long} {'salary':45297,'day':3}"),
                arguments("{\"n\":1,\"to\":{\"v\":2}}", "{n=long, to.v=long} {'n':1,'to':{'v':2}}"),
                arguments("{\"v\":\"2024-12-25T10:00:00+0100\"}", "{v=date} {'v':'2024-12-25T10:00:00+0100'}"),
                arguments("v\n1900-01-01 00:19:32+00:19:32\n", "{v=date} {'v':'1900-01-01T00:00:00Z'}"),
                arguments("v\n31-JAN-2024 1:05 pm\n", "{v=date} {'v':'2024-01-31T13:05:00Z'}"),
                arguments("k,n\n1,10\n2,20\n3,30\n", "{k=long, n=long} {'k':1,'n':10} {'k':2,'n':20} {'k':3,'n':30}"),
                arguments("{\"v\":\"C:\\\\Users\"}", "{v=keyword} {'v':'C:\\\\Users'}"),
                arguments("{\"v\":\"\\\\t\\n\"}", "{v=keyword} {'v':'\\\\t\\n'}"),
                arguments("v\n4 May 2024\n", "{v=date} {'v':'2024-05-04'}"));
    }

    @ParameterizedTest
    @MethodSource("clear")
    void whatAFileShowsIsNotAsked(String text, String expected) throws IOException {
        assertThat(read(text, "--header")).isEqualTo(expected);
    }

    /** Every column is text, or has a name that is a number too, or that stands for no value. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Name\nRank\n",
                "First Name,City\nAda,Paris\n",
                "a,b\nc,d\n",
                "root,admin\nu1,a@example.com\n",
                "Bo,2023\nAl,2024\n",
                "Bo,NULL\nAl,5\n",
                ",Bo\n5,Al\n",
                "Bo,Rome\n"
            })
    void aFirstRowThatFitsEveryTypeIsAskedAboutWhateverItsWords(String text) throws IOException {
        assertThatIOException().isThrownBy(() -> read(text, "")).withMessageContainingAll("--header", "--columns");
        assertThat(read(text, "--header")).doesNotContain("Rejected");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v,w\na,1\n", "Aurora,Kiel\na,true\n", "v,w,2023\na,2024-01-31,5\n"})
    void aFirstRowThatFitsNotIsTheHeader(String text) throws IOException {
        assertThat(read(text, "")).isEqualTo(read(text, "--header"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    Jan 26, 2024 @ 10:00:00.000             | MMM d, yyyy '@' HH:mm:ss.SSS
                    Fri, 26 Jan 2024 10:00:00 GMT           | EEE, dd MMM yyyy HH:mm:ss zzz
                    26/Jan/2024:11:00:00 +0100              | dd/MMM/yyyy:HH:mm:ss Z
                    Fri Jan 26 10:00:00 2024                | EEE MMM d HH:mm:ss yyyy
                    Fri Jan 26 2024 11:00:00 GMT+0100       | EEE MMM d yyyy HH:mm:ss 'GMT'Z
                    January 26th, 2024 at 10:00             | MMMM d'th', yyyy 'at' HH:mm
                    10:00 26.01.24                          | HH:mm dd.MM.yy
                    20240126T100000Z                        | yyyyMMdd'T'HHmmssX
                    Freitag, 26. Januar 2024                |
                    [26/Jan/2024:11:00:00 +0100]            |
                    Jan 26 10:00:00                         |
                    Jan-24                                  |
                    """)
    void aDateInAnySpellingIsNotLeftAsTextUnasked(String date, String pattern) throws IOException {
        for (String more : List.of("", "-,2\n")) {
            assertThatIOException()
                    .isThrownBy(() -> read("v,n\n\"" + date + "\",1\n" + more, ""))
                    .withMessageContaining("--date-format");
        }
        assertThatIOException()
                .isThrownBy(() -> read("{\"v\":\"" + date + "\"}\n{\"v\":\"-\"}", ""))
                .withMessageContaining("an amount or a date");
        if (pattern != null) {
            byte[] file = ("v,n\n\"" + date + "\",1\n").getBytes(StandardCharsets.UTF_8);
            assertThat(read(file, List.of("--date-format", pattern), Optional.empty()))
                    .isEqualTo("{v=date, n=long} {'v':'2024-01-26T10:00:00Z','n':1}");
        }
    }

    static Stream<Arguments> json() {
        return Stream.of(
                arguments(
                        "{'v':1.50}|{'v':'n/a'}",
                        "line 2 has \"n/a\"",
                        "--null n/a",
                        "{v=double} {'v':1.50} {'v':null}"),
                arguments(
                        "[{'v':1.50},{'v':'n/a'}]",
                        "line 2 has \"n/a\"",
                        "--null n/a",
                        "{v=double} {'v':1.50} {'v':null}"),
                arguments("{'v':1}|".repeat(11_000) + "{'v':'n/a'}", "line 11001", "--null n/a", "{v=long}"),
                arguments("{'v':'2024-01-31'}|{'v':'-'}", "among dates", "--null -", "{v=date}"),
                arguments("{'v':'19.99'}|{'v':'n/a'}", "line 1", "--type v=keyword", "{v=keyword}"),
                arguments("{'n':1,'v':['a']}", "in no column", "--unmapped v", "{n=long} {"),
                arguments("{'n':1,'v':['a']}", "in no column", "--type v=keyword[]", "v=keyword[]"),
                arguments("{'n':1,'v':2}|{'v':{'w':3}}", "'v,v.w'", "--unmapped *", "{n=long} {"),
                arguments("{'n':1}|{'index':{}}", "line 2 is the action", "--no-actions", "{'index':{}}"),
                arguments("{'index':{}}|{'n':1}|{'n':2}", "line 3 is no action", "--no-actions", "{'index':{}}"),
                arguments(
                        "{'update':{'version':1}}|{'update':{'version':2}}",
                        "no document",
                        "--no-actions",
                        "update.version=long"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("json")
    void noValueOfJsonLosesItsColumnUnasked(String lines, String cause, String option, String settled)
            throws IOException {
        anAmbiguityIsNamedWithTheOptionThatSettlesIt(json(lines), cause, option, settled);
    }

    @Test
    void theActionsOfABulkAreNoDocuments() throws IOException {
        assertThat(read(
                        json(
                                "{'index':{'_index':'a'}}|{'n':1}|{'update':{'_id':7}}|{'doc':{'v':0.5}}|{'delete':{'_id':'7'}}"),
                        ""))
                .isEqualTo("{n=long, v=double} {'n':1} {'v':0.5} ");
        assertThat(read(json("[{'create':{}},{'n':1}]"), "")).isEqualTo("{n=long} {'n':1}");
        assertThatIOException()
                .isThrownBy(() -> read(json("{'index':{'_index':'a'}}|{'n':1}|{'index':{'_index':'b'}}|{'n':2}"), ""))
                .withMessageContaining("split the file");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'index':{'_id':'ID'}}|{'n':1,'v':'ID'}",
                "[{'index':{'_id':'ID'}},{'n':1,'v':'ID'}]",
                "{'update':{'_id':'ID'}}|{'doc':{'n':1,'v':'ID'}}",
                "{'_id':'ID','_source':{'n':1,'v':'ID'}}",
                "{'index':{'_id':ID}}|{'n':1,'v':ID}"
            })
    void anIdIsNoValue(String lines) throws IOException {
        Path file = Files.writeString(dir.resolve("file"), json(lines.replace("ID", "1e2")));
        var options = CommandLine.populateCommand(new FileOptions(), "--null", "1e2");
        try (Rows rows = DataFile.of(file, "-", options, Optional.empty()).open(new Ids.ByLine(""))) {
            var row = (Row.Document) rows.next().orElseThrow();
            assertThat(row.id() + row.source()).isEqualTo(json("1e2{'n':1,'v':null}"));
        }
    }

    @Test
    void twoDocumentsOfOneIdAreRefused() throws IOException {
        String hit = "{'_type':'%s','_id':'1','_source':{'n':%d}}|";
        String action = "{'index':{'_type':'%s','_id':'1'}}|{'n':%d}|";
        for (String lines : List.of(
                hit.repeat(2).formatted("a", 1, "b", 1),
                hit.repeat(2).formatted("a", 1, "a", 2),
                action.repeat(2).formatted("a", 1, "b", 1))) {
            assertThatIOException().isThrownBy(() -> read(json(lines), "")).withMessageContaining("both have the id 1");
        }
        assertThat(read(json(hit.repeat(2).formatted("a", 1, "a", 1)), "")).endsWith("{'n':1}");
        assertThat(read(json(action.repeat(2).formatted("a", 1, "a", 2)), "")).endsWith("{'n':2}");
    }

    @Test
    void aBadFirstLineDoesNotMakeDocumentsOfHits() throws IOException {
        assertThat(read(json("{broken|{'_id':1,'_source':{'n':1}}"), "")).startsWith("{n=long} Rejected");
    }

    @Test
    void bothHalvesOfAnUpsertAreSeen() throws IOException {
        String update = "{'update':{'_id':1}}|{'doc':{'v':{'a':1},'t':'2024-01-01'},'upsert':{'v':{'b':1},'t':'%s'}}";
        assertThat(read(json(update.formatted("2024-01-01T00:00:00.123456Z")), ""))
                .startsWith("{v.b=long, t=date_nanos, v.a=long}");
        assertThatIOException()
                .isThrownBy(() -> read(json(update.formatted("2024-01-01T00:00:00.1234567Z")), ""))
                .withMessageContaining("more digits");
    }

    @Test
    void anOptionThatWouldDoNothingIsRefused() {
        assertThatIOException().isThrownBy(() -> read("{\"n\":1}", "--skip 1")).withMessageContaining("do not apply");
    }

    private static String json(String lines) {
        return lines.replace('\'', '"').replace('|', '\n');
    }

    static Stream<Arguments> ambiguous() {
        return Stream.of(
                arguments("v,n\na,1\n,\nb,2\n", "line 3", "--empty-rows LOAD", "'n':1} {} {'v':'b'"),
                arguments("v;n\r\na;1\r\n;\r\nb;2\r\n", "line 3", "--empty-rows SKIP", "'n':1} {'v':'b'"),
                arguments("v,w\na,b\nv,w\nc,d\n", "line 3", "--header-rows LOAD", "{'v':'v','w':'w'}"),
                arguments("v,w\na,b\nv,w\nc,d\n", "line 3", "--header-rows SKIP", "'w':'b'} {'v':'c'"),
                arguments("v,w\na,b\nw,v\nd,c\n", "another order", "--header-rows LOAD", "{'v':'w','w':'v'}"),
                arguments("v,n\na,1\nb,2\nTotal,3\nA note,\n", "line 4", "--no-totals", "'Total'"),
                arguments("v,n\na,1\nb,2\nNorth total,3\nc,9\n", "line 4", "--no-totals", "'North total'"),
                arguments("v,n\na,10\na total,10\nb,20\nb,35\nb total,55\n", "line 6", "--no-totals", "'b total'"),
                arguments("v,n\na,1\na total,1\nb,5\nb total,5\nTotal,6\n", "line 6", "--no-totals", "'Total'"),
                arguments("v,n\na,3.33\nb,3.33\nc,3.33\nTotal,10.00\n", "line 5", "--no-totals", "'Total'"),
                arguments("v,n\na,333\nb,333\nc,333\nTotal,1000\n", "line 5", "--no-totals", "'Total'"),
                arguments("v,n\nTotal,7\na,5\nb,2\n", "line 2", "--no-totals", "'Total'"),
                arguments("3M,Saint Paul\nAcme,Bonn\n", "line 1", "--columns v,w", "{'v':'3M'"),
                arguments("AT,Austria\nBE,Belgium\n", "line 1", "--columns v,w", "{'v':'AT'"),
                arguments("adidas\nNike\n", "line 1", "--columns v", "{'v':'adidas'"),
                arguments("v,n\nNA,1\nZA,2\n", "line 2", "--null NA", "{'n':1}"),
                arguments("v,n\nNA,1\nZA,2\n", "line 2", "--type v=keyword", "{'v':'NA'"),
                arguments("hired\n45297\n", "line 2", "--date-format serial_day --type hired=date", "2024-01-06"),
                arguments("v\n1.10\n", "line 2", "--type v=keyword", "'1.10'"),
                arguments("code\n250.00\n401.9\n", "line 2", "--type code=keyword", "'250.00'"),
                arguments("v\n0.123456789012345678\n", "more digits", "--round v", "{v=double}"),
                arguments("{\"v\":1234567890123456.78}", "more digits", "--round v", "{v=double}"),
                arguments("v\n2024-05-04T10:00:00.123456789Z\n", "more digits", "--round v", "{v=date_nanos}"),
                arguments(
                        "\"v\"\t\"w\"\n\"1\"\t\"a\"\tNA\n\"2\"\t\"b\"\tNA\n",
                        "as R writes",
                        "--columns k,v,w --skip 1",
                        "{'k':1,'v':'a'}"),
                arguments("Report,\n,\na,b\n1,2\n", "line 1 gives no name", "--skip 2", "{'a':1,'b':2}"),
                arguments("{\"v\":\"4.3.2024\"}\n{\"v\":\"2024-12-25\"}", "line 1", "--type v=keyword", "{v=keyword}"),
                arguments("v,n\na,1\nb,2\nAll,3\n", "line 4", "--no-totals", "'All'"),
                arguments("v,n\na,1\n,3\nb,2\n", "line 3", "--no-totals", "{'n':3}"),
                arguments("v,w,n\na,x,1\nb,y,2\n,,3\nb,,2\na,,1\n", "line 4", "--no-totals", "{'n':3}"),
                arguments("v,n,m\na,1,10\nb,2,25\nc,4,30\nKaikki,7,65\n", "line 5", "--no-totals", "'Kaikki'"),
                arguments("v,n\nWorld,21\na,1\nb,2\nc,3\nd,4\ne,5\nf,6\n", "line 2", "--no-totals", "'World'"),
                arguments(
                        "n,v\n1,\"{a,b}\"\n2,{}\n",
                        "may be an array",
                        "--type v=keyword[]",
                        "'v':['a','b']} {'n':2,'v':[]}"),
                arguments("v\n2024-03-04\n2024-31-01\n", "line 3", "--date-format yyyy-dd-MM", "{'v':'2024-04-03'}"),
                arguments("v\tw\n\\N\t\\\\N\n", "line 2", "--type w=keyword", "{'w':'\\\\N'}"),
                arguments("Ada,unknown\nBo,5\n", "line 1", "--columns v,n --null unknown", "{'v':'Ada'}"),
                arguments(
                        "Ada,Rome,soon\nBo,Rome,5\n",
                        "line 1",
                        "--columns v,w,n --null soon",
                        "{'v':'Ada','w':'Rome'}"),
                arguments("A-17,soon\nB-4,5\n", "line 1", "--columns v,n --null soon", "{'v':'A-17'}"),
                arguments(
                        "a@b.example,soon\nbo@c.example,5\n",
                        "line 1",
                        "--columns v,n --null soon",
                        "{'v':'a@b.example'}"),
                arguments("{\"v\":\\n\"a\\\\tb\"}", "line 1", "--backslashes", "'a\\tb'"),
                arguments("{\"v\":\"C:\\\\temp\"}", "line 1", "--no-backslashes", "'C:\\\\temp'"),
                arguments("v\n01/2024\n", "line 2", "--date-format MM/yyyy", "{'v':'2024-01-01'}"),
                arguments("v\nJan-24\n", "line 2", "--date-format MMM-yy", "{'v':'2024-01-01'}"),
                arguments("v\nQ3-2024\n", "line 2", "--date-format QQQ-yyyy", "{'v':'2024-07-01'}"),
                arguments("v\n2024-W04-5\n", "line 2", "--date-format week_date", "{'v':'2024-01-26'}"),
                arguments("v\n/Date(1706263200000)/\n", "line 2", "--type v=keyword", "{v=keyword}"),
                arguments("{\"v\":\"1.5\"}\n{\"v\":\"10\"}", "line 1", "--type v=double", "{v=double}"),
                arguments("{\"v\":\"03/04/2024\"}", "line 1", "--type v=date:dd/MM/yyyy", "{v=date:dd/MM/yyyy}"),
                arguments(
                        "v\n31.1.2024\n1/31/2024\n",
                        "line 3",
                        "--date-format d.M.yyyy||M/d/yyyy",
                        "-31'} {'v':'2024-01-31'}"),
                arguments("v\n1E5\n7\n", "line 2 has \"1E5\" in v", "--type v=keyword", "{'v':'1E5'}"),
                arguments("v\n1.1\n1.10\n", "line 3 has \"1.10\" in v", "--type v=keyword", "{'v':'1.10'}"),
                arguments("v\n1.5\n9007199254740993\n", "more digits", "--type v=keyword", "{'v':'9007199254740993'}"),
                arguments("{\"v\":1.5}\n{\"v\":9007199254740993}", "more digits", "--type v=double", "{v=double}"),
                arguments("{\"v\":\"9\"}\n{\"v\":\"19.99\"}", "line 2", "--type v=double", "{v=double}"),
                arguments("{\"v\":\"3/4/2024\"}", "line 1", "--type v=keyword", "{v=keyword}"),
                arguments("{\"v\":\"2024/03/04\"}", "line 1", "--type v=keyword", "{v=keyword}"),
                arguments("{\"v\":\"2024-3-4\"}", "line 1", "--type v=keyword", "{v=keyword}"),
                arguments("n;v\n1;12.000\n", "line 2 has \"12.000\" in v", "--decimal COMMA", "'v':12000}"),
                arguments("n,v\n1,12.000\n", "line 2 has \"12.000\" in v", "--decimal POINT", "'v':12.000}"),
                arguments("n,v\n1,\"1,2\"\n", "line 2 has \"1,2\" in v", "--decimal COMMA", "'v':1.2}"),
                arguments(
                        "v\n900.5\n#N/A\n10000\n", "line 3 has \"#N/A\"", "--null #N/A", "{v=double} {'v':900.5} {} "),
                arguments("n,v\n1,a\n2,\\N\n", "line 3", "--null \\N", "{'n':2}"),
                arguments("n\tv\n1\ta\n2\tNULL\n", "line 3", "--null NULL", "{'n':2}"),
                arguments("n\tv\n1\ta\\nb\n", "line 2", "--backslashes", "'v':'a\\nb'"),
                arguments("n\tv\n1\tC:\\new\n", "line 2", "--no-backslashes", "'v':'C:\\\\new'"),
                arguments("n,v\n1,\"7\\\" pipe\"\n2,\\N\n", "line: 2", "--backslashes", "'v':'7\\' pipe'} {'n':2}"),
                arguments("a,1.5\nb,2\n", "line 1 has \"1.5\"", "--columns v,n", "{'v':'a','n':1.5}"),
                arguments("Ada,Mexico City\nBo,Rome\n", "line 1", "--columns v,w", "{'v':'Ada','w':'Mexico City'}"),
                arguments("a.example,DE\nb.example,FR\n", "line 1", "--columns v,w", "{'v':'a.example','w':'DE'}"),
                arguments("x,true\nBo,false\n", "line 1", "--columns v,w", "{'v':'x','w':true}"),
                arguments("Hull,Yard\nAurora,Kiel\n", "line 1", "--header", "{'Hull':'Aurora','Yard':'Kiel'}"),
                arguments("v n\na 1\n\"b c\" 2\n", "spaces", "--delimiter space", "{'v':'b c','n':2}"),
                arguments("v      n\nab     1\nc     22  \n", "spaces", "--delimiter space", "{'v':'c','n':22}"),
                arguments("full name\nAda Lee\n", "spaces", "--delimiter ,", "{'full name':'Ada Lee'}"),
                arguments("v,n\nopen,1\nNA,2\n", "line 3 has \"NA\"", "--null NA", "{'n':2}"),
                arguments(
                        "OrderDate\n45297\n45297.5\n",
                        "line 2",
                        "--date-format serial_day",
                        "{'OrderDate':'2024-01-06'} {'OrderDate':'2024-01-06T12:00:00Z'}"),
                arguments("paid_on\n45297\n", "line 2", "--type paid_on=long", "{'paid_on':45297}"),
                arguments("v,7\nb,2\n", "line 1 has \"7\"", "--type 7=long", "{'v':'b','7':2}"),
                arguments("v\nEUR 12.50\n3.00 Dr\n", "line 2", "--type v=keyword", "{'v':'EUR 12.50'}"),
                arguments("v\n3\n12 000\n", "line 3", "--type v=keyword", "{'v':'12 000'}"),
                arguments("v\n2024.01.31\n", "line 2", "--date-format yyyy.M.d", "{'v':'2024-01-31'}"),
                arguments("v\n$5\n(7)\n", "line 2 has \"$5\"", "--type v=keyword", "{'v':'$5'}"),
                arguments("v\n3/4/2024\n", "'d/M/yyyy' or 'M/d/yyyy'", "--date-format d/M/yyyy", "{'v':'2024-04-03'}"),
                arguments("v\n12/31/99\n", "'M/d/yy'", "--date-format M/d/yy", "{'v':'1999-12-31'}"),
                arguments("a;b,c\nx;1,5\n", "both ',' and ';'", "--delimiter ;", "'b,c':1.5"),
                arguments("Report\na;b\n1;2\n3;4\n", "line 1 names one column", "--skip 1", "{'a':1,'b':2}"),
                arguments("```\na,b\n1,2\n3,4\n```\n", "line 1 names one column", "--skip 1", "{'a':1,'b':2}"),
                arguments("Report,\na,b\n1,2\n", "line 1 gives no name", "--skip 1", "{'a':1,'b':2}"),
                arguments("n\tv\n1\t\"Jumbo\"\n", "line 2", "--no-quotes", "'v':'\\'Jumbo\\''"));
    }

    @ParameterizedTest
    @MethodSource("ambiguous")
    void anAmbiguityIsNamedWithTheOptionThatSettlesIt(String text, String cause, String option, String settled)
            throws IOException {
        assertThatIOException().isThrownBy(() -> read(text, "")).withMessageContainingAll(cause, option.split(" ")[0]);
        assertThat(read(text, option.equals("--header") ? option : option + " --header"))
                .contains(settled);
    }

    /** Bug 130. It has the very form of a header above a row. */
    @Test
    void expectedToFailAFirstRowWithAWordAmongNumbersIsAskedAbout() throws IOException {
        assertThat(read("Ada,Rome,soon\nBo,Oslo,5\n", "")).contains("{'Ada':'Bo','Rome':'Oslo','soon':5}");
    }

    @Test
    void theTotalOfAnOnlyRowIsNoticed() {
        assertThatIOException()
                .isThrownBy(() -> read("item,amount\npens,12\nTotal,12\n", ""))
                .withMessageContaining("--no-totals");
    }

    @Test
    void aQuestionMarkInATemplateIsNoWildcard() {
        var fields = new NewFields(Json.parse("""
                {"dynamic": true, "dynamic_templates": [{"a": {"match": "n?", "mapping": {"type": "keyword"}}}]}"""));
        assertThat(List.of("n?", "n1"))
                .map(name -> fields.definition(name, JsonToken.VALUE_NUMBER_INT, "1")
                        .path("type")
                        .asText())
                .containsExactly("keyword", "long");
    }

    /** They might have been meant as a day and a version. The column has what the file has, as after PostgreSQL's COPY. */
    @Test
    void aNumberUnderTheNameOfOneIsThatNumber() throws IOException {
        assertThat(read("amount\n45297\n", "")).isEqualTo("{amount=long} {'amount':45297}");
        assertThat(read("price\n1.10\n", "")).isEqualTo("{price=double} {'price':1.10}");
    }

    @Test
    void aLateValueWidensItsColumn() throws IOException {
        assertThat(read("v,w\n" + "100,80331\n".repeat(11_000) + "19.99,01067\n", ""))
                .startsWith("{v=double, w=keyword}")
                .endsWith("{'v':19.99,'w':'01067'}");
        assertThat(read("{\"v\":100}\n".repeat(11_000) + "{\"v\":19.99}\n{\"late\":true}", ""))
                .startsWith("{v=double, late=boolean}");
    }

    @Test
    void aNumberInAMappedDateIsReadOnlyIfItShowsWhatItCounts() throws IOException {
        assertThat(readAsDates("v\n20240106\n")).endsWith("{'v':'2024-01-06'}");
        assertThat(readAsDates("v\n1704499200000\n")).endsWith("{'v':'2024-01-06T00:00:00Z'}");
        for (String cells : List.of("45297", "1704499200000\n0", "1704499200\n1704499200000")) {
            assertThatIOException().isThrownBy(() -> readAsDates("v\n" + cells)).withMessageContaining("--date-format");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    2024-07-01 10:00:00 +0800 CST                  | yyyy-MM-dd HH:mm:ss Z z              | 2024-07-01T02:00:00Z
                    Jul 01 2024 10:00 GMT+0100 (British Summer Time) | MMM dd yyyy HH:mm 'GMT'Z (zzzz)    | 2024-07-01T09:00:00Z
                    Mon Jul 01 10:00:00 BST 2024                   | EEE MMM dd HH:mm:ss zzz yyyy         | 2024-07-01T09:00:00Z
                    Mon Jul 01 10:00:00 MST 2024                   | EEE MMM dd HH:mm:ss zzz yyyy         | 2024-07-01T17:00:00Z
                    Sun Nov 03 01:30:00 EST 2024                   | EEE MMM dd HH:mm:ss zzz yyyy         | 2024-11-03T06:30:00Z
                    2024-10-27T02:30:00+01:00[Europe/Berlin]       | yyyy-MM-dd'T'HH:mm:ssXXX'['VV']'     | 2024-10-27T01:30:00Z
                    day 26.01.24                                   | 'day' dd.MM.yy                       | 2024-01-26
                    Mon Jul 01 10:00:00 IST 2024                   | EEE MMM dd HH:mm:ss zzz yyyy         |
                    2024-10-27 02:30 Europe/Berlin                 | yyyy-MM-dd HH:mm VV                  |
                    2024010511                                     | yyyyMMddhh                           |
                    """)
    void aPatternGivesTheInstantThatANodeWouldOrNone(String cell, String pattern, String meant) throws IOException {
        byte[] file = ("v,n\n" + cell + ",1\n").getBytes(StandardCharsets.UTF_8);
        for (String option : List.of(pattern, "v=" + pattern)) {
            List<String> words = List.of("--date-format", option, "--type", "v=date");
            if (meant == null) {
                assertThatIOException().isThrownBy(() -> read(file, words, Optional.empty()));
            } else {
                assertThat(read(file, words, Optional.empty())).endsWith("{'v':'" + meant + "','n':1}");
            }
        }
    }

    /** The first column settles nothing of the second. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    1704448800,20240105                       | epoch_second       | v=epoch_second w=yyyyMMdd     | 2024-01-05
                    1704448800,20240105                       | epoch_second yyyyMMdd | v=epoch_second             | 2024-01-05
                    1704448800000,1704412800                  | epoch_millis       | v=epoch_millis w=epoch_second | 2024-01-05T00:00:00Z
                    01/02/2024,1/31/2024;03/02/2024,2/1/2024  | d/M/yyyy M/d/yyyy  | v=d/M/yyyy                    | 2024-02-01
                    01/02/2024,1/31/2024;03/02/2024,2/1/2024  | d/M/yyyy           | v=d/M/yyyy M/d/yyyy           | 2024-02-01
                    2024-03-04,2024-01-31;2024-04-03,2024-02-01 | yyyy-dd-MM       | v=yyyy-dd-MM                  | 2024-02-01
                    """)
    void aColumnIsNotReadByAnothersFormat(String rows, String doubtful, String clear, String last) throws IOException {
        String text = "v,w\n" + rows.replace(';', '\n');
        String options = "--type v=date --type w=date --date-format ";
        assertThatIOException()
                .isThrownBy(() -> read(text, options + doubtful.replace(" ", " --date-format ")))
                .withMessageContaining("--date-format '");
        assertThat(read(text, options + clear.replace(" ", " --date-format "))).endsWith("'w':'" + last + "'}");
    }

    @Test
    void aDateFormatThatServesNoColumnIsRefused() throws IOException {
        String text = "booked,n\n1704067200,1\n";
        for (String format : List.of("epoch_second", "d/M/yyyy", "paid=epoch_second")) {
            assertThatIOException()
                    .isThrownBy(() -> read(text, "--date-format " + format))
                    .withMessageContaining("no column of dates");
        }
        assertThat(read(text, "--date-format booked=epoch_second")).endsWith("{'booked':'2024-01-01T00:00:00Z','n':1}");
    }

    @Test
    void aFieldWithAFormatGetsItsDatesInThat() throws IOException {
        String options = "--type v=date:epoch_second";
        assertThat(read("v\n1704067200\n2024-01-01 01:00:01+01\n", options))
                .endsWith("{'v':'1704067200'} {'v':'1704067201'}");
        assertThat(read("v\n1/2/2024\n", "--type v=date:M/d/yyyy --date-format v=d/M/yyyy"))
                .endsWith("{'v':'2/1/2024'}");
    }

    @Test
    void theUsualTimesOfJsonAreDatesAndStayAsTheyAreWritten() throws IOException {
        List<String> times = List.of("2024-01-05 10:00:00", "2024-01-05T10:00Z", "2024-01-05 11:00:00.0000+0100");
        String text = times.stream().map("{\"v\":\"%s\"}\n"::formatted).collect(Collectors.joining());
        String read = read(text, "");
        assertThat(read).startsWith("{v=date:").contains(times);
        var format = new DateFormats(read.substring("{v=date:".length(), read.indexOf('}')));
        assertThat(times).map(format::parse).containsOnly(Optional.of(Instant.parse("2024-01-05T10:00:00Z")));
    }

    @Test
    void anArrayIsReadAsCopyWritesIt() throws IOException {
        assertThat(read("v\n\"{\"\"a,b\"\",NULL,\"\"NULL\"\"}\"\nc\n", "--type v=keyword[] --delimiter ,"))
                .endsWith("{'v':['a,b',null,'NULL']} {'v':'c'}");
        assertThat(read("v;n\n{1.5,2};1\n", "--type v=double[]")).endsWith("{'v':[1.5,2],'n':1}");
        assertThat(read("v;n\n{t,f};1\n", "--type v=boolean[]")).endsWith("{'v':[true,false],'n':1}");
        for (String list : List.of("a,b", "a|b", "['a']", "{a", "{{a},{b}}")) {
            assertThatIOException()
                    .isThrownBy(() -> read("v;n\n" + list + ";1\n", "--type v=keyword[]"))
                    .withMessageContaining("one value or several");
        }
    }

    @Test
    void aColumnThatTheIndexLacksIsTypedIfThatIsClear() throws IOException {
        assertThat(readAsDates("v;n;code\n2024-01-06;1.234,5;1E5\n")).endsWith("'n':1234.5,'code':'1E5'}");
        assertThatIOException().isThrownBy(() -> readAsDates("a,b\nc,d\n")).withMessageContaining("names no field");
    }

    @Test
    void otherEncodingsAreNamedByTheUser() throws IOException {
        byte[] bytes = "v\nMüller €\n".getBytes(Charset.forName("windows-1252"));
        assertThatIOException()
                .isThrownBy(() -> read(bytes, "--header", Optional.empty()))
                .withMessageContaining("--encoding");
        assertThat(read(bytes, "--encoding windows-1252 --header", Optional.empty()))
                .endsWith("{'v':'Müller €'}");
    }

    @Test
    void whatIsNoPlainTableIsRefused() {
        assertThatIOException()
                .isThrownBy(() -> read("k,v\na,1.5\nb,2\nTotal,3.5\n", ""))
                .withMessageContaining("line 4 is the total");
        assertThatIOException().isThrownBy(() -> read("v\tw\n\\N\t\\0\n", "")).withMessageContaining("as CSV");
        assertThatIOException().isThrownBy(() -> read("PK\3\4", "")).withMessageContaining("workbook");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'v':{'0':'a','1':'b'},'n':{'0':1,'1':2}}",
                "{'v':{'0':'a','1':'b'}}",
                "{'x':{'v':'a','n':1},'y':{'v':'b','n':2}}\n\n",
                "{'v':['a','b'],'n':[1,2]}",
                "{'columns':['v'],'index':[0,1],'data':[['a'],['b']]}",
                "{'page':1,'data':[{'v':'a'},{'v':'b'}]}",
                "{'orders':[{'v':'a'}]}"
            })
    void aTableInOneJsonObjectIsNotTakenForOneDocument(String table) {
        assertThatIOException()
                .isThrownBy(() -> read(table.replace('\'', '"'), ""))
                .withMessageContaining("a whole table");
    }

    @Test
    void everyMemberOfAGzipFileMustBeWhole() throws IOException {
        byte[] second = gzip("2\n");
        assertThat(read(join(gzip("n\n1\n"), second), "")).endsWith("{'n':1} {'n':2}");
        assertThatIOException().isThrownBy(() -> read(join(gzip("n\n1\n"), Arrays.copyOf(second, 8)), ""));
        second[0] = 0;
        assertThatIOException().isThrownBy(() -> read(join(gzip("n\n1\n"), second), ""));
    }

    static Stream<Arguments> parquetValues() {
        return Stream.of(
                arguments(
                        "{'net': 1234567890123456.78, 'code': '2024-01-01'} AS v",
                        "",
                        "{v.net=decimal:2, v.code=keyword}"),
                arguments("[{'price': 0.10}] AS v", "", "{v=nested, v.price=decimal:2}"),
                arguments("1234567890123456.78::decimal(38, 2) AS v", "", "{v=decimal:2}"),
                arguments("1234567890123456.78::decimal(38, 18) AS v", "", "{v=decimal:2}"),
                arguments("timestamp '2024-01-01 00:00:00.000001' AS v", "", "{v=date_nanos}"),
                arguments("timestamp '1582-10-10' AS v", "", "{'v':'1582-10-10T00:00'}"),
                arguments("timestamp '1969-12-31 23:59:59.999999' AS v", "", "{'v':'1969-12-31T23:59:59.999999'}"),
                arguments("timestamp_ms '1969-12-31 23:59:59.999' AS v", "", "{'v':'1969-12-31T23:59:59.999'}"),
                arguments("timestamp_ns '2024-01-01 00:00:00.000000001' AS v", "--round v", "00.000000001'}"),
                arguments(
                        "{'t': '2024-01-01 01:00:00.000001+01'::timestamptz_ns} AS v",
                        "",
                        "{v.t=date_nanos} {'v':{'t':'2024-01-01T00:00:00.000001Z'}}"),
                arguments("time '10:00' AS v", "", "{'v':'10:00:00'}"),
                arguments("'DE'::blob AS v", "--bytes TEXT", "{'v':'DE'}"),
                arguments("'DE'::blob AS v", "--bytes BASE64", "{'v':'REU='}"),
                arguments("map(['DE'::blob], [1]) AS v", "--bytes TEXT", "{'v':{'DE':1}}"));
    }

    @ParameterizedTest
    @MethodSource("parquetValues")
    void parquetKeepsItsValues(String columns, String option, String expected) throws IOException, SQLException {
        assertThat(read(parquet(columns), option)).contains(expected);
    }

    @Test
    void parquetKeepsNamesThatDifferInCase() throws IOException, SQLException {
        assertThat(read(replace(parquet("1 AS xyz, 2 AS key, 3 AS key_1"), "xyz", "KEY"), ""))
                .endsWith("{'KEY':1,'key':2,'key_1':3}");
    }

    @Test
    void parquetThatWouldBeMisreadIsRefused() throws IOException, SQLException {
        Map.of(
                        "--bytes", parquet("'DE'::blob AS v"),
                        "more digits than its double", parquet("12345678901234567890123.45 AS v"),
                        "more digits than its date_nanos", parquet("timestamp_ns '2024-01-01 00:00:00.000000001' AS v"),
                        "two fields of v", replace(parquet("{'xyz': 1, 'key': 2} AS v"), "xyz", "KEY"),
                        "several Parquet files", join(parquet("1 AS v"), parquet("2 AS v")))
                .forEach((cause, bytes) -> assertThatIOException()
                        .as(cause)
                        .isThrownBy(() -> read(bytes, ""))
                        .withMessageContaining(cause));
    }

    @Test
    void aPageMustMatchItsChecksum() throws IOException {
        byte[] file = OneValueParquet.of(new SchemaElement("v"), 0x7a7978);
        assertThat(read(file, "")).endsWith("{'v':8026488}");
        assertThatIOException()
                .isThrownBy(() -> read(replace(file, "xyz", "xyy"), ""))
                .withMessageContaining("checksum");
    }

    @Test
    void theNanosecondsOfAnInstantAreNotDroppedUnasked() throws IOException {
        var type = LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.NANOS(new NanoSeconds())));
        byte[] file = OneValueParquet.of(new SchemaElement("v").setLogicalType(type), 1_000_000_001);
        assertThat(read(file, "--round v")).endsWith("{'v':'1970-01-01T00:00:01.000000001Z'}");
        assertThatIOException().isThrownBy(() -> read(file, "")).withMessageContaining("more digits");
    }

    @Test
    void theOldFormOfATimeKeepsItsYearAndItsDigits() throws IOException, SQLException {
        byte[] file = parquet(
                "timestamp '9999-12-31' AS v, [{'t': timestamp '2024-01-01 00:00:00.000001'}] AS w",
                ", write_timestamp_as_int96 true");
        assertThat(read(file, ""))
                .isEqualTo(
                        "{v=date, w=nested, w.t=date_nanos} {'v':'9999-12-31T00:00','w':[{'t':'2024-01-01T00:00:00.000001'}]}");
        byte[] firstNanosecond =
                OneValueParquet.littleEndian(12).putLong(1).putInt(2_440_588).array();
        assertThat(read(OneValueParquet.of(new SchemaElement("v").setType(Type.INT96), firstNanosecond), "--round v"))
                .endsWith("{'v':'1970-01-01T00:00:00.000000001'}");
    }

    private byte[] parquet(String columns) throws IOException, SQLException {
        return parquet(columns, "");
    }

    private byte[] parquet(String columns, String options) throws IOException, SQLException {
        Path file = dir.resolve("made.parquet");
        try (var duck = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duck.createStatement()) {
            statement.execute("COPY (SELECT %s) TO '%s' (FORMAT parquet%s)".formatted(columns, file, options));
        }
        return Files.readAllBytes(file);
    }

    private static byte[] replace(byte[] bytes, String from, String to) {
        return new String(bytes, StandardCharsets.ISO_8859_1).replace(from, to).getBytes(StandardCharsets.ISO_8859_1);
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    private String read(byte[] bytes, String option) throws IOException {
        return read(bytes, option, Optional.empty());
    }

    private String readAsDates(String text) throws IOException {
        return read(text.getBytes(StandardCharsets.UTF_8), "", Optional.of(Map.of("v", "date")));
    }

    private String read(String text, String option) throws IOException {
        return read(text.getBytes(StandardCharsets.UTF_8), option, Optional.empty());
    }

    private String read(byte[] bytes, String option, Optional<Map<String, String>> mapped) throws IOException {
        return read(bytes, option.isEmpty() ? List.of() : List.of(option.split(" ")), mapped);
    }

    /** The types, and then each row. */
    private String read(byte[] bytes, List<String> words, Optional<Map<String, String>> mapped) throws IOException {
        FileOptions options = CommandLine.populateCommand(new FileOptions(), words.toArray(String[]::new));
        DataFile file = DataFile.of(
                Files.write(dir.resolve("file"), bytes),
                "-",
                options,
                mapped.map(known -> new DataFile.Index(known, false)));
        Ids ids = new Ids.ByLine("");
        Map<String, String> types = file.propose().types();
        var fields = RemoteIndex.fieldsOf(RemoteIndex.mapping(types));
        Rehearsal.of(
                file,
                ids,
                false,
                new Digits(fields, NewFields.none(), options::mayRound),
                new MissingColumns(fields, options::mayLackColumn));
        var seen = new StringJoiner(" ").add(types.toString());
        try (Rows rows = file.open(ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                seen.add(
                        row.get() instanceof Row.Document document
                                ? document.source()
                                : row.get().toString());
            }
        }
        return seen.toString().replace('"', '\'');
    }
}
